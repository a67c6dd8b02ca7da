# Each bug is a patch to a copy of one production source file. The copy's symbols take precedence over the
# library's, so production code has no switch for it. The target check_planted_bugs requires that the
# seeds report each bug as one of `expected_kinds`. Further arguments go to the simulator.
add_custom_target(check_planted_bugs)

function(add_planted_bug name source expected_kinds)
  set(patch_file ${CMAKE_CURRENT_SOURCE_DIR}/${name}.patch)
  add_custom_command(
    OUTPUT ${name}.cpp
    COMMAND patch --quiet --output=${name}.cpp ${PROJECT_SOURCE_DIR}/src/${source} ${patch_file}
    DEPENDS ${PROJECT_SOURCE_DIR}/src/${source} ${patch_file})
  add_executable(simulate_${name} EXCLUDE_FROM_ALL ${name}.cpp)
  set_target_properties(simulate_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_compile_options(simulate_${name} PRIVATE -Wno-unused)
  target_link_libraries(simulate_${name} PRIVATE simulation_runner)
  add_custom_target(
    check_${name}
    COMMAND $<TARGET_FILE:simulate_${name}> --seed-count 3000 --max-failures 20 ${ARGN} | grep -E "failed: (${expected_kinds}):"
    DEPENDS simulate_${name}
    VERBATIM)
  add_dependencies(check_planted_bugs check_${name})
endfunction()

add_planted_bug(no_epoch_check channel/lease/track_decisions.cpp "wrong_content")
add_planted_bug(resume_with_discarded_input roles/processor/work_history.cpp "wrong_content")
add_planted_bug(acknowledgement_before_sync channel/replication/following.cpp "under_replicated_ack")
add_planted_bug(release_before_commit roles/merger/channel_leader.cpp "uncommitted_output")
add_planted_bug(vote_from_rolled_back_disk channel/replication/replica.cpp "divergent_history|divergent_log|missing_unit")
add_planted_bug(skipped_backfill channel/replication/replica_log_history.cpp "missing_history")
add_planted_bug(ignored_priority roles/coordinator/admin_commands.cpp "wrong_survivor" --profile shortages)
add_planted_bug(early_suspension roles/ingest/cutoff_controller.cpp "needless_suspension: channel[0-9]+" --profile shortages)
add_planted_bug(cut_marked_lossless channel/replication/takeover.cpp "divergent_history|stalled_recovery")
add_planted_bug(shared_uncommitted_tail channel/replication/takeover.cpp
                "divergent_history|missing_unit|skipped_unit|duplicate_unit|undecodable_frame" --profile double_failures)
add_planted_bug(splice_repeats_unit roles/edge/splice.cpp "duplicate_unit")
add_planted_bug(splice_without_references roles/edge/splice.cpp "undecodable_frame")
add_planted_bug(replay_without_publisher roles/merger/input_replay.cpp "needless_loss")
