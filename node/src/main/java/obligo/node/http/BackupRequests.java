package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.MatchResult;
import obligo.node.host.Host;
import obligo.node.report.BackupReply;
import obligo.node.report.ReportJson;

/** What {@code obligo backup} asks of each process. A 409 tells it to begin again. */
record BackupRequests(Host host) {
  static final String PATH =
      "/v1/backups/([0-9a-f]{1,32})/(begin|hold|cut_partitions|cut_journals|release|pin|fetch|renew|end)";

  void handle(Request request, MatchResult path) throws IOException, InterruptedException {
    if (path.group(2).equals("fetch")) {
      fetch(request, path.group(1));
      return;
    }
    var step = BackupReply.Step.valueOf(path.group(2).toUpperCase(Locale.ROOT));
    BackupReply reply;
    try {
      reply = host.backups().take(path.group(1), step);
    } catch (IOException e) {
      throw conflict(e);
    }
    // A long list of files would not fit in the memory of one request.
    try (OutputStream out = request.stream("application/json")) {
      out.write(ReportJson.write(reply).getBytes(UTF_8));
    }
  }

  private void fetch(Request request, String backup) throws IOException {
    String number = request.parameters().getOrDefault("file", "");
    if (!number.matches("[0-9]{1,9}")) {
      throw Problem.badRequest("give the file's place in the list, as file=0");
    }
    Path file;
    try {
      file = host.backups().checkedFile(backup, Integer.parseInt(number));
    } catch (IOException e) {
      throw conflict(e);
    }
    OutputStream out = request.stream("application/octet-stream");
    Files.copy(file, out);
    out.close(); // Not if the copy has failed, or the answer would look whole.
  }

  private Problem conflict(IOException cause) {
    return Problem.conflict(host.name() + ": " + cause.getMessage(), null);
  }
}
