package gavel.core.message;

import gavel.protocol.Roster;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;
import java.util.Optional;

/** How a process that has just started learns what it may have forgotten. */
public sealed interface RecoveryMessage extends Message {
    /** An auction's lanes, from this owner's on as far as one message goes. */
    record Part(Digest auction, int firstOwner) {
        public Part {
            if (firstOwner < 1 || firstOwner > Roster.MAX_VALIDATORS) {
                throw new IllegalArgumentException("no validator has the number " + firstOwner);
            }
        }
    }

    /**
     * Without a boot it asks which boots the peer knows. With one it registers that boot, and asks for the peer's memory.
     *
     * @param nonce new for each question, so that no old reply can answer it
     * @param part the one whose memory is wanted, or none for the log's
     */
    @Tag(2)
    record Ask(Digest nonce, Optional<Boot> boot, Optional<Part> part) implements RecoveryMessage {}

    /**
     * A peer's answer to a process that is coming back.
     *
     * @param refilling whether the sender's own disk was empty and is not yet full again
     */
    @Tag(3)
    record Tell(Digest nonce, boolean refilling, List<Boot> boots, Optional<Memory> memory) implements RecoveryMessage {
        @Override
        public boolean bulk() {
            return memory.flatMap(it -> it.log().lockedBody()).isPresent();
        }
    }
}
