package gavel.protocol.opening;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;

/** A bid or a reserve, where it lies. */
public sealed interface Sealed {
    Ciphertext ciphertext();

    Content open(Element k);

    record Bid(Digest auction, Entries entries, int index) implements Sealed {
        @Override
        public Ciphertext ciphertext() {
            return entries.ciphertext(index);
        }

        @Override
        public Content open(Element k) {
            return entries.open(auction, index, k);
        }
    }

    record Reserve(Ciphertext ciphertext) implements Sealed {
        @Override
        public Content open(Element k) {
            return new Content(Amounts.open(ciphertext, k), 0);
        }
    }
}
