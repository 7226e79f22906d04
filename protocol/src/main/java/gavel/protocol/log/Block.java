package gavel.protocol.log;

import gavel.protocol.Cluster;

/** A committed block. */
public record Block(Commit commit, Body body) {
    public long height() {
        return commit.height();
    }

    /** The commands need no check of their own, since honest voters made one. */
    public boolean verify(Cluster cluster) {
        return commit.verify(cluster) && body.digest().equals(commit.header().commands());
    }
}
