package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.KafkaSetUp;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DurableFiles;
import obligo.formats.PrivateFiles;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;
import obligo.node.security.Secrets;

/**
 * The files that one machine needs.
 *
 * @param files by relative path. The deployment file is last, so nothing starts from half of them
 */
record Parcel(String machine, Map<String, byte[]> files) {
  static Parcel of(Path deploymentFile, String machine) throws IOException {
    Path root = deploymentFile.toAbsolutePath().normalize().resolveSibling("");
    Map<String, byte[]> files = new LinkedHashMap<>();
    List<Path> needed = needed(deploymentFile, machine);
    List<Path> outside = needed.stream().filter(each -> !each.startsWith(root)).toList();
    if (!outside.isEmpty()) {
      throw new BadInput(
          "only files under " + root + " can be packed, and these are not: " + outside);
    }
    for (Path source : needed.reversed()) {
      files.put(root.relativize(source).toString(), Files.readAllBytes(source));
    }
    return new Parcel(machine, files);
  }

  private static List<Path> needed(Path file, String machine) throws IOException {
    Deployment deployment = DeploymentFile.read(file);
    List<ProcessSpec> processes = deployment.processesOn(machine);
    if (processes.isEmpty()) {
      throw new BadInput(file + " puts no process on a machine called " + machine);
    }
    Secrets secrets = Secrets.of(deployment);
    List<Path> files = new ArrayList<>();
    files.add(file.toAbsolutePath().normalize());
    files.addAll(DataFolder.filesOfWorkload(Path.of(deployment.rules())));
    files.addAll(new KafkaSetUp(deployment).filesFor(processes));
    files.add(secrets.authorityCertificate());
    if (DurableFiles.exists(secrets.revoked())) {
      files.add(secrets.revoked());
    }
    files.add(secrets.tokens().file());
    processes.forEach(process -> files.add(secrets.identity(process.name())));
    return files;
  }

  static Parcel parse(byte[] bytes) {
    var in = new ByteReader(bytes);
    var parcel = new Parcel(in.readText(), new LinkedHashMap<>());
    while (in.hasMore()) {
      parcel.files.put(in.readText(), in.readBytes());
    }
    return parcel;
  }

  byte[] toBytes() {
    var out = new ByteWriter();
    out.writeText(machine);
    files.forEach(
        (name, content) -> {
          out.writeText(name);
          out.writeBytes(content);
        });
    return out.toByteArray();
  }

  void unpackInto(Path folder) throws IOException {
    Path root = folder.toAbsolutePath().normalize();
    for (var file : files.entrySet()) {
      Path copy = root.resolve(file.getKey()).normalize();
      if (!copy.startsWith(root)) {
        throw new BadInput(file.getKey() + " is outside " + root);
      }
      PrivateFiles.createFolders(copy.resolveSibling(""));
      DurableFiles.replace(copy, file.getValue());
    }
  }
}
