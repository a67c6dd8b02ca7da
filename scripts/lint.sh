#!/usr/bin/env bash
# Checks formatting and runs the static analyzers.
set -euo pipefail
cd "$(dirname "$0")/.."

list_files() { git ls-files -z --cached --others --exclude-standard -- "$@"; }

status=0
scripts/check_layers.py || status=1
list_files '*.cpp' '*.h' | xargs -0 clang-format-16 --dry-run --Werror || status=1
list_files '*.sh' .ci/run deploy/debian | xargs -0 shellcheck --external-sources || status=1
list_files '*.py' | xargs -0 --no-run-if-empty flake8 || status=1
list_files '*.py' ':!tests/known_issues' | xargs -0 --no-run-if-empty mypy --strict --cache-dir build/mypy || status=1
(cd web && npm ci --silent && npm run --silent lint) || status=1
promtool check config --syntax-only deploy/monitoring/prometheus.yml || status=1
promtool test rules tests/app/admin/alerts_test.yml || status=1
tests/app/admin/stall_alert_test.sh || status=1

# clang cannot read GCC's precompiled headers, so it gets a database without them.
cmake --preset release -B build/lint -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON >/dev/null
scripts/run_clang_tidy.py build/lint --jobs "$(scripts/count_jobs.sh)" || status=1
exit "$status"
