package gavel.protocol.tally;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * Runs a copy of the protocol's classes that counts every branch it passes, so a test of cost needs no clock. {@code BitSet} is
 * copied too, since clearing its highest bit scans down to the next.
 */
public final class StepCounter extends ClassLoader {
    private static final String COUNTED = "gavel.protocol.";

    // They are equally long, so one can replace the other in a class file.
    private static final String BIT_SET = "java/util/BitSet";
    private static final String ITS_COPY = "counted/a/BitSet";

    private static final LongAdder STEPS = new LongAdder();

    StepCounter() {
        super(StepCounter.class.getClassLoader());
    }

    /** The copies call this. */
    public static void step() {
        STEPS.increment();
    }

    /** The steps of a static method that takes these two arguments, on all its threads. */
    long steps(Class<?> owner, String method, String name, int size) throws ReflectiveOperationException {
        Method copy = loadClass(owner.getName()).getDeclaredMethod(method, String.class, int.class);
        copy.setAccessible(true);
        STEPS.reset();
        copy.invoke(null, name, size);
        return STEPS.sum();
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        String path = name.replace('.', '/');
        boolean isBitSet = path.startsWith(ITS_COPY);
        if (!(isBitSet || name.startsWith("gavel.")) || name.equals(StepCounter.class.getName())) {
            return super.loadClass(name, resolve);
        }
        Class<?> known = findLoadedClass(name);
        if (known != null) {
            return known;
        }
        try (InputStream in = getParent().getResourceAsStream(path.replace(ITS_COPY, BIT_SET) + ".class")) {
            byte[] renamed = new String(Objects.requireNonNull(in, name).readAllBytes(), ISO_8859_1)
                    .replace(BIT_SET, ITS_COPY)
                    .getBytes(ISO_8859_1);
            byte[] bytes = isBitSet || name.startsWith(COUNTED) ? counting(renamed) : renamed;
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static byte[] counting(byte[] bytes) {
        ClassFile files = ClassFile.of();
        return files.transformClass(files.parse(bytes), ClassTransform.transformingMethodBodies((code, element) -> {
            if (element instanceof BranchInstruction) {
                code.invokestatic(ClassDesc.of(StepCounter.class.getName()), "step", ConstantDescs.MTD_void);
            }
            code.with(element);
        }));
    }
}
