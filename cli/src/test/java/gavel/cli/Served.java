package gavel.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A desk or a board that runs in this JVM until it is closed. */
public final class Served implements AutoCloseable {
    private static final Pattern ADDRESS = Pattern.compile("(http://\\S+)\\s");

    private final HttpClient http = HttpClient.newHttpClient();
    private final CompletableFuture<Integer> ended = new CompletableFuture<>();
    private final Thread thread;
    private final URI address;

    public Served(Object... words) {
        String[] args = Stream.of(words).map(Object::toString).toArray(String[]::new);
        CompletableFuture<URI> printed = new CompletableFuture<>();
        PrintWriter out = new PrintWriter(new StringWriter() {
            @Override
            public void flush() {
                ADDRESS.matcher(toString()).results().forEach(found -> printed.complete(URI.create(found.group(1))));
            }
        });
        thread = Thread.ofPlatform().start(() -> {
            StringWriter err = new StringWriter();
            int exit = Gavel.commandLine(args)
                    .setOut(out)
                    .setErr(new PrintWriter(err, true))
                    .execute(args);
            printed.completeExceptionally(new AssertionError("exit " + exit + ": " + err));
            ended.complete(exit);
        });
        address = printed.join();
    }

    public URI address() {
        return address;
    }

    public HttpResponse<String> get(String path) throws IOException, InterruptedException {
        return http.send(request(path).build(), HttpResponse.BodyHandlers.ofString());
    }

    public HttpResponse<String> post(String path, String json) throws IOException, InterruptedException {
        return post(request(path), json);
    }

    /** A slow answer is then a ticket. */
    public HttpResponse<String> postForTicket(String path, String json) throws IOException, InterruptedException {
        return post(request(path).header("prefer", "respond-async"), json);
    }

    private HttpResponse<String> post(HttpRequest.Builder call, String json) throws IOException, InterruptedException {
        HttpRequest request = call.header("content-type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(json))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofString());
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(address.resolve(path))
                .version(HttpClient.Version.HTTP_1_1)
                .header("authorization", "Bearer " + address.getFragment());
    }

    @Override
    public void close() {
        http.close();
        thread.interrupt();
        ended.join();
    }
}
