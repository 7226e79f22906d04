package gavel.core.opening;

import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.opening.Bodies;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.Run;

/** A whole chunk's ciphertexts, and the work that was done on them here. Safe for any thread. */
final class Source {
    private final ThresholdKey key;
    private final Run run;
    private final long stampNs;
    private volatile Workings workings;

    /** @param stampNs when it became whole. The reserves and the end of a lane have the largest there is */
    Source(ThresholdKey key, Run run, long stampNs, Workings workings) {
        this.key = key;
        this.run = run;
        this.stampNs = stampNs;
        this.workings = workings;
    }

    int size() {
        return run.size();
    }

    long stampNs() {
        return stampNs;
    }

    /** For jobs alone. */
    Chunk checked(Places skipped) {
        return workings.checked(run, skipped);
    }

    /** For jobs alone. */
    Elements shares(Places skipped, Gate.Permit permit, Form form) {
        return workings.shares(run, skipped, permit, form);
    }

    /** For jobs alone. */
    Bodies bodies(ChunkState.Locked locked, Places needless) {
        return new Bodies(run, locked.combination(), locked.openable(), needless);
    }

    int workBytes() {
        return workings.heapBytes();
    }

    void forgetWork() {
        workings = new Workings(key);
    }
}
