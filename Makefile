JOBS ?= $(shell scripts/count_jobs.sh)

.PHONY: build run test lint configure packages clean

build: configure
	cmake --build --preset release --parallel $(JOBS) --target tracksplit

run: build
	scripts/demo.sh

test: configure
	cmake --build --preset release --parallel $(JOBS)
	ctest --preset release --parallel $(JOBS) --label-exclude fault_scenario

lint:
	scripts/install_packages.sh packages.txt packages-development.txt
	JOBS=$(JOBS) scripts/lint.sh

configure: packages
	cmake --preset release

packages:
	scripts/install_packages.sh packages.txt

clean:
	rm -rf build dist
