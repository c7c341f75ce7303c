// Deliberate defects for demonstrations and tests. Select one with -DSEEDED_BUG=kName.
#pragma once

#ifndef SEEDED_BUG
#define SEEDED_BUG kNone
#endif

namespace replication {

enum class SeededBug {
  kNone,
  kUnsortedQuorum,       // commit_index.h; needs 0 preemptions.
  kLostAppend,           // replicated_log.h; needs 1 preemption.
  kTornRead,             // seqlock.h; needs 2 preemptions.
  kUnvalidatedHazard,    // hazard_pointer.h; needs 3 preemptions.
  kReaderCountOverflow,  // epoch_reclamation.h; needs 4 preemptions.
};

inline constexpr SeededBug kSeededBug = SeededBug::SEEDED_BUG;

}  // namespace replication
