package gavel.crypto.sodium;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The few libsodium functions that we call, from the binary in lazysodium's jar. */
public final class Sodium {
    private static final SymbolLookup LIBRARY = load();

    public static final Function IS_VALID = function("crypto_core_ristretto255_is_valid_point", ADDRESS);
    public static final Function ADD = function("crypto_core_ristretto255_add", ADDRESS, ADDRESS, ADDRESS);
    public static final Function SUBTRACT = function("crypto_core_ristretto255_sub", ADDRESS, ADDRESS, ADDRESS);
    public static final Function FROM_HASH = function("crypto_core_ristretto255_from_hash", ADDRESS, ADDRESS);
    public static final Function MULTIPLY = function("crypto_scalarmult_ristretto255", ADDRESS, ADDRESS, ADDRESS);
    public static final Function MULTIPLY_BASE = function("crypto_scalarmult_ristretto255_base", ADDRESS, ADDRESS);
    public static final Function EDWARDS_ADD = function("crypto_core_ed25519_add", ADDRESS, ADDRESS, ADDRESS);
    public static final Function EDWARDS_MULTIPLY =
            function("crypto_scalarmult_ed25519_noclamp", ADDRESS, ADDRESS, ADDRESS);
    public static final Function EDWARDS_MULTIPLY_BASE =
            function("crypto_scalarmult_ed25519_base_noclamp", ADDRESS, ADDRESS);
    public static final Function KEY_PAIR = function("crypto_sign_seed_keypair", ADDRESS, ADDRESS, ADDRESS);
    public static final Function SIGN = function("crypto_sign_detached", ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS);
    public static final Function VERIFY = function("crypto_sign_verify_detached", ADDRESS, ADDRESS, JAVA_LONG, ADDRESS);

    static {
        if (function("sodium_init").call() < 0) {
            throw new IllegalStateException("libsodium did not start");
        }
    }

    private Sodium() {}

    /** A C function that returns an int. It sees byte arrays in place, as pointers. */
    public record Function(MethodHandle handle) {
        public int call(Object... arguments) {
            Object[] passed = new Object[arguments.length];
            for (int i = 0; i < passed.length; i++) {
                passed[i] = arguments[i] instanceof byte[] bytes ? MemorySegment.ofArray(bytes) : arguments[i];
            }
            try {
                return (int) handle.invokeExact(passed);
            } catch (Throwable e) {
                throw new IllegalStateException("a call to libsodium failed", e);
            }
        }
    }

    private static Function function(String name, MemoryLayout... arguments) {
        MethodHandle handle = Linker.nativeLinker()
                .downcallHandle(
                        LIBRARY.findOrThrow(name),
                        FunctionDescriptor.of(JAVA_INT, arguments),
                        Linker.Option.critical(true));
        return new Function(handle.asSpreader(Object[].class, arguments.length));
    }

    private static SymbolLookup load() {
        boolean arm = "aarch64".equals(System.getProperty("os.arch"));
        String resource = System.getProperty("os.name").startsWith("Mac")
                ? (arm ? "/mac_arm" : "/mac") + "/libsodium.dylib"
                : (arm ? "/arm64" : "/linux64") + "/libsodium.so";
        try (InputStream in = Sodium.class.getResourceAsStream(resource)) {
            if (in == null) {
                throw new IllegalStateException(resource + " is not on the class path");
            }
            Path folder = Files.createTempDirectory("gavel-sodium");
            Path file = folder.resolve("libsodium");
            try {
                Files.copy(in, file, StandardCopyOption.REPLACE_EXISTING);
                return SymbolLookup.libraryLookup(file, Arena.global());
            } finally {
                Files.deleteIfExists(file);
                Files.delete(folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot unpack libsodium", e);
        }
    }
}
