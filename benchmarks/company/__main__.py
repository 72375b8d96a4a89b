"""Writes a generated company model to a directory, and prints its statistics as JSON."""

import argparse
import json
from pathlib import Path

from benchmarks.company import generate_company, write_files
from benchmarks.company.designs import CompanyOptions
from benchmarks.company.summary import compute_statistics


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.company", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new or empty directory")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="1 is 420 services; at most 10")
    parser.add_argument("--bug-list", type=Path, help="a JSON file to write the seeded bugs to")
    parser.add_argument(
        "--wide-share", type=float, default=CompanyOptions.wide_share, help="of all operations"
    )
    parser.add_argument("--all-facts", action="store_true", help="omit no runtime fact")
    parser.add_argument("--legacy", action="store_true", help="the company of release 36732d9")
    parser.add_argument("--tangled", action="store_true", help="forward identifiers, in cycles too")
    parser.add_argument("--flows", action="store_true", help="add sagas, with declared flows")
    arguments = parser.parse_args()
    output_directory = arguments.output_directory
    if output_directory.exists() and (
        output_directory.is_file() or any(output_directory.iterdir())
    ):
        parser.error(f"output_directory {output_directory} exists and is not an empty directory")
    try:
        company = generate_company(
            arguments.seed,
            arguments.scale,
            wide_share=arguments.wide_share,
            has_all_facts=arguments.all_facts,
            is_legacy=arguments.legacy,
            is_tangled=arguments.tangled,
            has_flows=arguments.flows,
        )
    except ValueError as error:
        parser.error(str(error))
    write_files(company.files, output_directory)
    if arguments.bug_list:
        arguments.bug_list.write_text(json.dumps(company.seeded_bugs, indent=2) + "\n")
    print(json.dumps(compute_statistics(company), indent=2))


if __name__ == "__main__":
    main()
