"""Matches a CycloneDX bill of materials with the jars that are shipped."""
import sys
import zipfile

OWN_GROUP = "dev.obligo"
LEGAL_FILES = ("LICENSE", "LICENCE", "NOTICE", "COPYING")


def component_of(jar, materials):
    for component in materials["components"]:
        stem = f"{component['name']}-{component['version']}"
        if jar.stem == stem or jar.stem.startswith(stem + "-"):
            return component
    sys.exit(f"release: the bill of materials lacks {jar.name}")


def of_shipped(materials, folder):
    shipped = {component_of(jar, materials)["bom-ref"] for jar in folder.rglob("*.jar")}
    return {
        **materials,
        "components": [one for one in materials["components"] if one["bom-ref"] in shipped],
        "dependencies": [{"ref": one["ref"], "dependsOn": sorted(shipped.intersection(one["dependsOn"]))}
                         for one in materials["dependencies"] if one["ref"] in shipped],
    }


def not_needed_by(name, materials, folder):
    uses = {one["ref"]: one["dependsOn"] for one in materials["dependencies"]}
    needed, waiting = set(), [one["bom-ref"] for one in materials["components"] if one["name"] == name]
    while waiting:
        if (reference := waiting.pop()) not in needed:
            needed.add(reference)
            waiting += uses[reference]
    return [jar for jar in folder.glob("*.jar") if component_of(jar, materials)["bom-ref"] not in needed]


def notices(materials, folder):
    """Each library's licences by name, and the legal files in its jar as they are."""
    parts = [b"Obligo ships with these libraries. The notices of its Java runtime are in runtime/legal.\n"]
    for jar in sorted(folder.rglob("*.jar")):
        component = component_of(jar, materials)
        if component["group"] == OWN_GROUP:
            continue
        if not component.get("licenses"):
            sys.exit(f"release: {jar.name} names no licence")
        parts.append(f"{'=' * 80}\n{jar.name}, of {component['group']}".encode())
        parts += [f"Licence: {licence_name(one)}".encode() for one in component["licenses"]]
        with zipfile.ZipFile(jar) as contents:
            for name in contents.namelist():
                if name.rpartition("/")[2].upper().startswith(LEGAL_FILES) and not name.endswith(".class"):
                    parts += [f"\n--- {name}".encode(), contents.read(name)]
    return b"\n".join(parts)


def licence_name(choice):
    licence = choice.get("license", {})
    return choice.get("expression") or " ".join(licence[key] for key in ("id", "name", "url") if key in licence)
