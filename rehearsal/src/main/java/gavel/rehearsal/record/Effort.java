package gavel.rehearsal.record;

import java.util.List;
import java.util.Map;

/**
 * The content of {@code effort.json}: what one load host's real traders asked of the cluster, and what they took of the host.
 *
 * @param traffic by the kind of trader
 */
public record Effort(Map<String, Phases> traffic, Host host) {
    public record Traffic(long requests, long pings, long connections) {
        public static final Traffic NONE = new Traffic(0, 0, 0);

        public Traffic plus(Traffic other) {
            return new Traffic(requests + other.requests, pings + other.pings, connections + other.connections);
        }

        Traffic minus(Traffic other) {
            return new Traffic(requests - other.requests, pings - other.pings, connections - other.connections);
        }
    }

    /** Before bidding opens, while it lasts, and from the close until the awards. */
    public record Phases(Traffic start, Traffic bidding, Traffic awards) {
        /** From the totals at the end of each. */
        public static Phases ofTotals(List<Traffic> totals) {
            return new Phases(
                    totals.get(0),
                    totals.get(1).minus(totals.get(0)),
                    totals.get(2).minus(totals.get(1)));
        }

        public Phases plus(Phases other) {
            return new Phases(start.plus(other.start), bidding.plus(other.bidding), awards.plus(other.awards));
        }
    }

    /**
     * The load host's own process.
     *
     * @param cpuPerRowUs while bidding lasted
     * @param busiestCores in use in the busiest of the last ten seconds of bidding, out of {@code cores}
     * @param awardsCpuMs from the close until the last awards
     */
    public record Host(
            int accounts, long cpuPerRowUs, double busiestCores, int cores, long awardsCpuMs, long openFilesAtClose) {}
}
