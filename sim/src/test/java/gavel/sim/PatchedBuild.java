package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** A second copy of the validator and the simulator, compiled with a few changes to the real source files. */
final class PatchedBuild extends URLClassLoader {
    /** Never patched. Sharing them saves loading the native library and compiling the arithmetic again. */
    private static final Pattern SHARED = Pattern.compile("(?!gavel\\.).*|gavel\\.(wire|crypto\\.(?!tdh2|dkg)).*");

    /** Replaces the one place in a class's source that reads {@code before}, however it is wrapped. */
    record Patch(String className, String before, String after) {
        Path source() {
            String module = className.split("\\.", -1)[1];
            return Path.of("..", module, "src/main/java", className.replace('.', '/') + ".java");
        }

        String applyTo(String source) {
            Pattern pattern = Pattern.compile(before.replace(" ", "")
                    .chars()
                    .mapToObj(character -> Pattern.quote(Character.toString(character)))
                    .collect(Collectors.joining("\\s*")));
            assertThat(pattern.matcher(source).results().count())
                    .as("places in %s that read `%s`; if that code has changed, update PlantedBug", className, before)
                    .isOne();
            return pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(after));
        }
    }

    private PatchedBuild(URL[] classPath) {
        super(classPath, PatchedBuild.class.getClassLoader());
    }

    static PatchedBuild compile(List<Patch> patches, Path folder) throws IOException {
        Map<Path, String> sources = new LinkedHashMap<>();
        for (Patch patch : patches) {
            sources.putIfAbsent(patch.source(), Files.readString(patch.source()));
            sources.put(patch.source(), patch.applyTo(sources.get(patch.source())));
        }
        String classPath = System.getProperty("java.class.path");
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", folder.toString()));
        for (Map.Entry<Path, String> source : sources.entrySet()) {
            Path copy = folder.resolve(source.getKey().getFileName());
            arguments.add(Files.writeString(copy, source.getValue()).toString());
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .as("the compiler's exit code")
                .isZero();
        List<URL> urls = new ArrayList<>(List.of(folder.toUri().toURL()));
        for (String entry : classPath.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new PatchedBuild(urls.toArray(URL[]::new));
    }

    /** What the patched build breaks on one day of this scene, or with no scene on a random day. */
    Optional<String> play(Optional<Scene> scene, long seed) {
        try {
            Method play = loadClass(PlantedBug.class.getName()).getDeclaredMethod("play", Optional.class, long.class);
            play.setAccessible(true);
            return ((Optional<?>) play.invoke(null, scene.map(Scene::name), seed)).map(String.class::cast);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the patched simulator did not run", e);
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (SHARED.matcher(name).matches()) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
        }
    }
}
