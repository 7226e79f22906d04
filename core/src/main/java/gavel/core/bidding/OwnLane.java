package gavel.core.bidding;

import gavel.core.intake.Admission;
import gavel.core.lane.Proposer;

/** The lane of this boot of this process. Its id depends on the boot, so it exists only after recovery. */
record OwnLane(Proposer proposer, Admission admission) {}
