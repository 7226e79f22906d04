package gavel.client.trader;

import gavel.client.ClusterException;

/** No quorum gave the time, or what the request had to read. Nothing was stored, so nothing sends it later. It may be tried again. */
public final class NotSent extends ClusterException {

    private static final long serialVersionUID = 1;

    NotSent(ClusterException shortfall) {
        super(false, "nothing was sent or stored: " + shortfall.getMessage());
    }
}
