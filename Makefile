# One compiler for each core, and for each 1.5 GB of memory.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { jobs = int($$2 / 1500000); print jobs < 1 ? 1 : jobs < cores ? jobs : cores }' /proc/meminfo)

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
