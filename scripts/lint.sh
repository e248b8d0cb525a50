#!/usr/bin/env bash
# Runs every formatter and linter on the tracked files, and reports all that fail.
# Usage: lint.sh BUILD_DIRECTORY JOB_COUNT
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1

build_directory=$1
job_count=$2
failed_checks=()

# Runs the command in the arguments on the NUL-separated files of standard input.
check_files() {
  local name=$1
  shift
  echo "== $name"
  xargs --null --no-run-if-empty "$@" || failed_checks+=("$name")
}

list_files() {
  git ls-files -z -- "$@"
}

check_files clang-format clang-format-22 --dry-run --Werror < <(list_files '*.cc' '*.h')
check_files layers /usr/bin/python3 scripts/check_layers.py < <(list_files 'src/*.cc' 'src/*.h')
check_files schema /usr/bin/python3 scripts/check_schema.py < <(list_files src/schema.txt)
check_files docs /usr/bin/python3 scripts/check_docs.py \
  < <(list_files '*.md' '*.cc' '*.h' '*.py' '*.sh' '*.yml' '*.js' '*CMakeLists.txt' Makefile)
check_files shellcheck shellcheck --external-sources < <(list_files '*.sh' .ci/run packaging/debian)
check_files black /usr/bin/python3 -m black --check --diff --quiet < <(list_files '*.py')
check_files flake8 /usr/bin/python3 -m flake8 < <(list_files '*.py')
check_files mypy /usr/bin/python3 -m mypy < <(list_files '*.py' ':!*/test_*.py' ':!*/conftest.py')
check_files clang-tidy --max-procs="$job_count" --max-args=1 \
  clang-tidy-22 -p "$build_directory" --quiet < <(list_files '*.cc')

if [[ ${#failed_checks[@]} -gt 0 ]]; then
  echo "Failed checks: ${failed_checks[*]}" >&2
  exit 1
fi
