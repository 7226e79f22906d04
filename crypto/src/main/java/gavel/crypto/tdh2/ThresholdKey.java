package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import java.util.List;

/**
 * The public side of a shared key. It does not show that the share keys belong to the key: the ceremony's transcript
 * does.
 *
 * @param threshold how many validators' shares open a ciphertext
 * @param key Y, which messages are sealed to
 * @param shareKeys Y_j for each validator, the first for validator 1
 */
public record ThresholdKey(int threshold, Element key, List<Element> shareKeys) {
    public static final int MAX_VALIDATORS = 255;

    public ThresholdKey {
        shareKeys = List.copyOf(shareKeys);
        requireSizes(threshold, shareKeys.size());
        Points point = Group.standard().decode(key.bytes());
        if (!point.identities().isEmpty() || !Group.standard().decode(shareKeys).allValid()) {
            throw new IllegalArgumentException("a threshold key is made of group elements, and is not the identity");
        }
    }

    public static void requireSizes(int threshold, int validators) {
        if (threshold < 1 || threshold > validators || validators > MAX_VALIDATORS) {
            throw new IllegalArgumentException(
                    "a key cannot be shared %d of %d: that needs 1 <= threshold <= validators <= %d"
                            .formatted(threshold, validators, MAX_VALIDATORS));
        }
    }

    public int validators() {
        return shareKeys.size();
    }

    public boolean hasValidator(int validator) {
        return validator >= 1 && validator <= validators();
    }

    public Element shareKey(int validator) {
        return shareKeys.get(validator - 1);
    }
}
