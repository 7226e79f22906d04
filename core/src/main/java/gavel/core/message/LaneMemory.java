package gavel.core.message;

import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.Promise;
import java.util.List;

/** All that one process may have voted for or acked in one auction's lanes. */
public record LaneMemory(CertificateBundle certificates, List<Claim> claims, List<Promise> promises, long ackedNs) {}
