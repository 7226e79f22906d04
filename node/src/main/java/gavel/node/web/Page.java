package gavel.node.web;

import io.vertx.ext.web.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;

/** A web page with its script and style, at the root of a server. */
public final class Page {
    private final Map<String, Asset> byPath;

    /** Reads the resource folder {@code name} beside {@code owner}. */
    public Page(Class<?> owner, String name) {
        byPath = Map.ofEntries(
                Map.entry("/", read(owner, name + "/index.html", "text/html")),
                Map.entry("/" + name + "/main.js", read(owner, name + "/main.js", "text/javascript")),
                Map.entry("/" + name + "/main.css", read(owner, name + "/main.css", "text/css")));
    }

    public void mount(Router router) {
        byPath.forEach((path, asset) -> router.get(path).handler(asset::serve));
    }

    private static Asset read(Class<?> owner, String resource, String type) {
        try (InputStream in = Objects.requireNonNull(owner.getResourceAsStream(resource), resource)) {
            return new Asset(type, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
