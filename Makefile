JOBS ?= $(shell nproc)
# Each end-to-end test runs a cluster of about a dozen processes that mostly wait.
TEST_JOBS ?= $(shell echo $$(( $(JOBS) / 3 + 2 )))
INSTALL := scripts/install-dependencies.sh
PYTHON := /usr/bin/python3

.PHONY: build demo test test-acceptance test-sanitize package docs benchmark lint format clean
.NOTPARALLEL:

build:
	$(INSTALL) build run
	cmake --preset release
	cmake --build build/release --parallel $(JOBS) --target spindown

demo: build
	$(PYTHON) scripts/demo.py --binary build/release/spindown

test: build
	$(INSTALL) test package
	cmake --build build/release --parallel $(JOBS)
	ctest --test-dir build/release --parallel $(JOBS) --output-on-failure
	SPINDOWN_BINARY=build/release/spindown $(PYTHON) -m pytest --numprocesses $(TEST_JOBS)

test-acceptance: package
	$(INSTALL) test
	SPINDOWN_BINARY=build/release/spindown $(PYTHON) -m pytest -m acceptance

test-sanitize:
	$(INSTALL) build run test analysis
	cmake --preset sanitize
	cmake --build build/sanitize --parallel $(JOBS)
	ctest --test-dir build/sanitize --parallel $(JOBS) --output-on-failure --label-exclude slow
	SPINDOWN_BINARY=build/sanitize/spindown $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) -m sanitize

package: build
	$(INSTALL) package
	cmake --build build/release --target manuals
	cd build/release && cpack

docs: build
	$(INSTALL) analysis
	$(PYTHON) scripts/check_schema.py --update src/schema.txt
	build/release/spindown manual commands > docs/reference/cli.md
	build/release/spindown manual settings > docs/reference/settings.md

# BENCHMARK is a module of benchmarks/ with its options; see docs/evaluation/performance.md.
BENCHMARK ?= throughput
benchmark:
	$(INSTALL) build run benchmark
	cmake --preset release
	cmake --build build/release --parallel $(JOBS) --target spindown block_load machine_costs office_load
	PYTHONPATH=tests $(PYTHON) -m benchmarks.$(BENCHMARK)

lint:
	$(INSTALL) build analysis
	cmake --preset develop -B build/lint -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON
	scripts/lint.sh build/lint $(JOBS)

format:
	$(INSTALL) analysis
	git ls-files -z '*.cc' '*.h' | xargs -0 clang-format-22 -i
	git ls-files -z '*.py' | xargs -0 $(PYTHON) -m black --quiet

clean:
	rm -rf build
