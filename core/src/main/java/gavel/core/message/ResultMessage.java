package gavel.core.message;

import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.ProvedPage;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;

/** How a process that missed a settled auction copies its result and rows from others in its shard. */
public sealed interface ResultMessage extends Message {
    @Tag(150)
    record WantsResult(Digest auction) implements ResultMessage {}

    @Tag(151)
    record GivesResult(CertifiedResult result) implements ResultMessage {
        @Override
        public boolean bulk() {
            return true;
        }
    }

    /** Asks for this page and some of those that follow. */
    @Tag(152)
    record WantsPages(Digest auction, int lot, int number) implements ResultMessage {}

    /** It has none if they are in the sender's archive. */
    @Tag(153)
    record GivesPages(Digest auction, List<ProvedPage> pages) implements ResultMessage {
        @Override
        public boolean bulk() {
            return true;
        }
    }
}
