# The steps that scripts/test and scripts/check share. Both source this file.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
root=$PWD

target_directory=$(cargo metadata --format-version 1 --no-deps |
    python3 -c 'import json, sys; print(json.load(sys.stdin)["target_directory"])')
export MERGEMESH_BINARY=$target_directory/debug/mergemesh
# Cargo locks a target directory, so the builds that run beside the main one have their own.
defects_directory=$target_directory/defects

# Most tests start several nodes, and a node that waits seconds for a core or for an fsync refuses
# writes and withdraws pools. So each test that runs at the same time gets 4 cores.
job_count=$(($(nproc) < 4 ? 1 : $(nproc) / 4))
export RUST_TEST_THREADS=${RUST_TEST_THREADS:-$((job_count < 2 ? 2 : job_count))}

failed_steps=()

run_step() {
    echo "==> [$SECONDS s] $*"
    "$@"
}

# A failure does not end the script, so that one run shows all failures.
run_test_step() {
    # The writeback of an earlier step would delay the nodes' fsyncs.
    sync --file-system "${TMPDIR:-/tmp}"
    run_step "$@" || failed_steps+=("$*")
}

report_result() {
    if ((${#failed_steps[@]} > 0)); then
        printf 'FAILED: %s\n' "${failed_steps[@]}"
        exit 1
    fi
    echo "All checks and tests passed in $SECONDS s."
}

install_python_packages() {
    requirements=$(cat python/requirements-dev.txt python/constraints.txt)
    if ! cmp -s - .venv/installed-requirements.txt <<<"$requirements"; then
        rm -rf .venv
        if command -v micromamba >/dev/null; then
            # conda-forge's CPU build of torch is a download of 100 MB; PyPI's needs gigabytes of CUDA.
            torch_version=$(sed -n 's/^torch==//p' python/requirements-dev.txt)
            run_step micromamba create --quiet --yes --prefix "$root/.venv" --channel conda-forge \
                python=3.11 pip "pytorch=$torch_version=cpu_generic*"
        else
            run_step python3 -m venv .venv
        fi
        run_step .venv/bin/python -m pip install --quiet --requirement python/requirements-dev.txt \
            --constraint python/constraints.txt
        echo "$requirements" >.venv/installed-requirements.txt
    fi
}

lint_python() {
    install_python_packages
    cd python
    run_step ../.venv/bin/ruff format --check . ../testing/cases ../testing/history ../examples
    run_step ../.venv/bin/ruff check . ../testing/cases ../testing/history ../examples
    run_step ../.venv/bin/mypy
}

lint_rust() {
    CARGO_TARGET_DIR=$defects_directory run_step cargo clippy --locked --workspace --all-targets -- -D warnings
}

# Runs rustfmt, and the functions $1 and $2 beside `cargo build` with the other
# arguments. The crates form a chain, so one build leaves most cores idle.
lint_and_build() {
    run_step cargo fmt --all --check
    "$1" &
    local python_job=$!
    "$2" &
    local rust_job=$!
    run_step cargo build --locked --workspace "${@:3}"
    wait "$python_job"
    wait "$rust_job"
}
