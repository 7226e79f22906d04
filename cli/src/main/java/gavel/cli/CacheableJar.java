package gavel.cli;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * The ahead-of-time cache takes no class that was compiled for Java 5, as picocli's are, nor any that depends on one. This copies
 * such a jar with the same code in a later format. It also gets the logger's settings, since a search for those would open every jar.
 */
final class CacheableJar {
    private static final ClassFileVersion JAVA_8 = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);

    /** Code that is written anew gets the stack maps which that format asks for. */
    private static final ClassTransform UPGRADE = ((ClassTransform)
                    (copy, part) -> copy.with(part instanceof ClassFileVersion ? JAVA_8 : part))
            .andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL));

    private static final String LOG_SETTINGS = "simplelogger.properties";

    private CacheableJar() {}

    static void write(Path old, Path copy) throws IOException {
        ClassFile format = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
        try (ZipInputStream in = new ZipInputStream(Files.newInputStream(old));
                InputStream settings = Objects.requireNonNull(ClassLoader.getSystemResourceAsStream(LOG_SETTINGS));
                ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(copy))) {
            out.putNextEntry(new ZipEntry(LOG_SETTINGS));
            settings.transferTo(out);
            for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
                if (entry.getName().endsWith(".class") && !entry.getName().startsWith("META-INF/")) {
                    out.putNextEntry(new ZipEntry(entry.getName()));
                    out.write(format.transformClass(format.parse(in.readAllBytes()), UPGRADE));
                }
            }
        }
    }
}
