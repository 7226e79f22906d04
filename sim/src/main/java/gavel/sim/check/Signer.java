package gavel.sim.check;

import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Voice;

/** All that decides whether a vote can count together with others. One validator may have signed in several ways. */
record Signer(int validator, Boots boots) implements Voice {}
