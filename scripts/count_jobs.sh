#!/usr/bin/env bash
# Prints how many compilers can run at once: $JOBS, or one for each core and for each 1.5 GB of memory.
set -euo pipefail
memory_job_count=$(awk '/^MemTotal/ { print int($2 / 1500000) }' /proc/meminfo)
core_count=$(nproc)
echo "${JOBS:-$((memory_job_count < 1 ? 1 : memory_job_count < core_count ? memory_job_count : core_count))}"
