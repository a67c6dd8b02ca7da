JOBS ?= $(shell scripts/count_jobs.sh)

.PHONY: build run test lint package image configure install_packages clean

build: configure
	cmake --build --preset release --parallel $(JOBS) --target programs

run: build
	scripts/demo.sh

test: configure
	scripts/install_packages.sh packages-test.txt
	cmake --build --preset release --parallel $(JOBS)
	ctest --preset release --parallel $(JOBS) --label-exclude fault_scenario

lint:
	scripts/install_packages.sh packages.txt packages-development.txt
	JOBS=$(JOBS) scripts/lint.sh

package: build
	cpack --config build/release/CPackConfig.cmake -B dist

image: package
	buildah build --tag tracksplit --file deploy/image/Containerfile dist

configure: install_packages
	cmake --preset release

install_packages:
	scripts/install_packages.sh packages.txt

clean:
	rm -rf build dist
