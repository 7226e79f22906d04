package gavel.client.net;

import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Some of the validators, of which there are at most 31, by number. */
public record ValidatorSet(int bits) {
    public static final ValidatorSet NONE = new ValidatorSet(0);

    public boolean has(int validator) {
        return (bits >>> validator & 1) != 0;
    }

    public int size() {
        return Integer.bitCount(bits);
    }

    public ValidatorSet with(int validator) {
        return new ValidatorSet(bits | 1 << validator);
    }

    public ValidatorSet without(int validator) {
        return new ValidatorSet(bits & ~(1 << validator));
    }

    public ValidatorSet plus(ValidatorSet others) {
        return new ValidatorSet(bits | others.bits);
    }

    ValidatorSet minus(ValidatorSet others) {
        return new ValidatorSet(bits & ~others.bits);
    }

    /** One of the first {@code validators} that is not in this set, each as likely as any other. */
    Optional<Integer> anyOther(int validators) {
        int others = validators - size();
        if (others == 0) {
            return Optional.empty();
        }
        int skip = ThreadLocalRandom.current().nextInt(others);
        int validator = 1;
        while (has(validator) || skip-- > 0) {
            validator++;
        }
        return Optional.of(validator);
    }
}
